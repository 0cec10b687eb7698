# Six nodes, two in each of three zones. README.md, beside this file, says how to make the secret that they mount.
apiVersion: v1
kind: Service
metadata:
  name: tidewater
spec:
  clusterIP: None
  # No node is ready until it has found the others.
  publishNotReadyAddresses: true
  selector: {app: tidewater}
  ports:
    - {name: https, port: 7400}
    - {name: peer, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidewater
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidewater}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidewater
spec:
  serviceName: tidewater
  # As many as cluster.toml names. Scaling this does not resize the cluster.
  replicas: 6
  # No pod is ready until the cluster has formed, and `form` needs them all to be up.
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector:
    matchLabels: {app: tidewater}
  template:
    metadata:
      labels: {app: tidewater}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tidewater}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: tidewater}
      containers:
        - name: node
          image: tidewater:0.6.0
          args: [node, --config=/etc/tidewater/cluster.toml, --id=$(ID), --data=/var/lib/tidewater, --threads=4, --json]
          env:
            - name: ID
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
          ports:
            - {name: https, containerPort: 7400}
            - {name: peer, containerPort: 7401}
          # No CPU limit: one throttled node holds up every epoch.
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
          # Rollouts and the disruption budget wait for this, so it holds only once the disk is whole.
          # Clients reach pods that are not ready too; a load balancer should probe /servingz.
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 1
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/tidewater, subPathExpr: $(ID), readOnly: true}
            - {name: data, mountPath: /var/lib/tidewater}
      volumes:
        - name: config
          secret:
            secretName: tidewater
            defaultMode: 0440
            # A folder for each node. A pod mounts only its own, and so cannot read another's key.
            items:
              - {key: cluster.toml, path: 0/cluster.toml}
              - {key: ca.pem, path: 0/ca.pem}
              - {key: node-0.pem, path: 0/node-0.pem}
              - {key: node-0.key, path: 0/node-0.key}
              - {key: cluster.toml, path: 1/cluster.toml}
              - {key: ca.pem, path: 1/ca.pem}
              - {key: node-1.pem, path: 1/node-1.pem}
              - {key: node-1.key, path: 1/node-1.key}
              - {key: cluster.toml, path: 2/cluster.toml}
              - {key: ca.pem, path: 2/ca.pem}
              - {key: node-2.pem, path: 2/node-2.pem}
              - {key: node-2.key, path: 2/node-2.key}
              - {key: cluster.toml, path: 3/cluster.toml}
              - {key: ca.pem, path: 3/ca.pem}
              - {key: node-3.pem, path: 3/node-3.pem}
              - {key: node-3.key, path: 3/node-3.key}
              - {key: cluster.toml, path: 4/cluster.toml}
              - {key: ca.pem, path: 4/ca.pem}
              - {key: node-4.pem, path: 4/node-4.pem}
              - {key: node-4.key, path: 4/node-4.key}
              - {key: cluster.toml, path: 5/cluster.toml}
              - {key: ca.pem, path: 5/ca.pem}
              - {key: node-5.pem, path: 5/node-5.pem}
              - {key: node-5.key, path: 5/node-5.key}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 32Gi}
