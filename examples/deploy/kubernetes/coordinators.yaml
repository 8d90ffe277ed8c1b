apiVersion: v1
kind: Service
metadata:
  name: coordinator
spec:
  clusterIP: None
  # The others can reach a restarted coordinator before its first probe.
  publishNotReadyAddresses: true
  selector: {app: ldfi-coordinator}
  ports:
    - {name: rpc, port: 7400}
    - {name: raft, port: 7401}
    - {name: metrics, port: 7402}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: ldfi-coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: coordinator
  replicas: 3
  podManagementPolicy: Parallel
  # The time in which a restarted coordinator catches up, before a rollout stops the next one.
  minReadySeconds: 30
  selector:
    matchLabels: {app: ldfi-coordinator}
  template:
    metadata:
      labels: {app: ldfi-coordinator}
    spec:
      # A stopping coordinator writes a snapshot, which an upgrade needs.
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
          # Not /health: a coordinator of a new search version is unhealthy until the last one has been replaced, so a
          # rollout that waited for health would stop at its first pod.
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
