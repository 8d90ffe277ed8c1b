# A StatefulSet gives each worker the same name after a restart.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: worker
spec:
  serviceName: worker
  replicas: 200
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: ldfi-worker}
  template:
    metadata:
      labels: {app: ldfi-worker}
    spec:
      securityContext: {runAsUser: 10001, fsGroup: 10001}
      containers:
        - name: worker
          image: ldfi:0.7.0
          command: [/opt/ldfi/bin/ldfi, worker]
          args: [--dir, /etc/ldfi, --name, $(POD_NAME), --data-dir, /var/lib/ldfi]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          volumeMounts:
            - {name: cluster, mountPath: /etc/ldfi, readOnly: true}
            - {name: data, mountPath: /var/lib/ldfi}
      volumes:
        - name: data
          emptyDir: {}
        - name: cluster
          secret:
            secretName: ldfi
            items:
              - {key: cluster.json, path: cluster.json}
              - {key: ca.crt, path: tls/ca.crt}
              - {key: worker.crt, path: tls/worker.crt}
              - {key: worker.key, path: tls/worker.key}
