# The coordinator that replaces one which has been missing for five minutes.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: standby
spec:
  serviceName: coordinator
  replicas: 1
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: ldfi-coordinator, role: standby}
  template:
    metadata:
      labels: {app: ldfi-coordinator, role: standby}
    spec:
      terminationGracePeriodSeconds: 600
      securityContext: {runAsUser: 10001, fsGroup: 10001}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: ldfi-coordinator}
      containers:
        - name: coordinator
          image: ldfi:0.7.0
          command: [/opt/ldfi/bin/ldfi, coordinator]
          args: [--dir, /etc/ldfi, --name, $(POD_NAME), --data-dir, /var/lib/ldfi, --bind, 0.0.0.0]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          readinessProbe:
            tcpSocket: {port: 7400}
          volumeMounts:
            - {name: cluster, mountPath: /etc/ldfi, readOnly: true}
            - {name: data, mountPath: /var/lib/ldfi}
      volumes:
        - name: cluster
          secret:
            secretName: ldfi
            items:
              - {key: cluster.json, path: cluster.json}
              - {key: ca.crt, path: tls/ca.crt}
              - {key: coordinator.crt, path: tls/coordinator.crt}
              - {key: coordinator.key, path: tls/coordinator.key}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
