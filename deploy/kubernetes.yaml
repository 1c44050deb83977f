# The nodes of one region. docs/guide/kubernetes.md has the steps, and what to change for each further region.
apiVersion: v1
kind: ConfigMap
metadata:
  name: epochkv
data:
  node.toml: |
    cluster_name = "production"
    # After `cluster init`, add the ID that it printed, as in `cluster_id = 123`.
    data_directory = "/var/lib/epochkv/data"
    marker_directory = "/var/lib/epochkv-marker/marker"
    # Set this only if no tool ever snapshots, clones, restores or forcibly detaches the marker's volume.
    # A cleanly replaced pod then rejoins a bare majority without `cluster confirm-disks`.
    durable_marker = false
    token_file = "/etc/epochkv/credentials/tokens"
    seeds = [
        { id = 101, address = "epochkv-101.epochkv-nodes.epochkv.svc.cluster.local:7003" },
        { id = 102, address = "epochkv-102.epochkv-nodes.epochkv.svc.cluster.local:7003" },
        { id = 103, address = "epochkv-103.epochkv-nodes.epochkv.svc.cluster.local:7003" },
    ]

    [listen]
    grpc = "0.0.0.0:7000"
    resp = "0.0.0.0:7001"
    http = "0.0.0.0:7002"
    peer = "0.0.0.0:7003"

    [tls]
    ca_file = "/etc/epochkv/credentials/ca.pem"
    certificate_file = "/etc/epochkv/credentials/epochkv.pem"
    key_file = "/etc/epochkv/credentials/epochkv-key.pem"

    [log]
    format = "json"
---
# Gives each pod its name. A node becomes ready only after it has reached its peers.
apiVersion: v1
kind: Service
metadata:
  name: epochkv-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: epochkv }
  ports:
    - { name: grpc, port: 7000 }
    - { name: http, port: 7002 }
    - { name: peer, port: 7003 }
    - { name: peer-udp, port: 7003, protocol: UDP }
---
# For clients. It has only the ready nodes.
apiVersion: v1
kind: Service
metadata:
  name: epochkv
spec:
  selector: { app.kubernetes.io/name: epochkv }
  ports:
    - { name: grpc, port: 7000 }
    - { name: resp, port: 7001 }
    - { name: http, port: 7002 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: epochkv
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: epochkv }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: epochkv
spec:
  serviceName: epochkv-nodes
  replicas: 5
  # A pod's ordinal is its node ID.
  ordinals: { start: 101 }
  # No node is ready until a majority runs. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app.kubernetes.io/name: epochkv }
  template:
    metadata:
      labels: { app.kubernetes.io/name: epochkv }
    spec:
      # Longer than runtime.shutdown_timeout_ms, so that the handover can finish.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7000
        runAsGroup: 7000
        fsGroup: 7000
        # Otherwise every mount would make the node's private directories writable by the group.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: epochkv }
      containers:
        - name: node
          image: epochkv
          imagePullPolicy: IfNotPresent
          args: [node, --config, /etc/epochkv/config/node.toml]
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: EPOCHKV_NODE_ID
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } }
            - name: EPOCHKV_NODE_REGION
              value: virginia
            - name: EPOCHKV_NODE_ADDRESS
              value: $(POD_NAME).epochkv-nodes.epochkv.svc.cluster.local
            - name: XDG_STATE_HOME
              value: /var/lib/epochkv-state
          ports:
            - { name: grpc, containerPort: 7000 }
            - { name: resp, containerPort: 7001 }
            - { name: http, containerPort: 7002 }
            - { name: peer, containerPort: 7003 }
            - { name: peer-udp, containerPort: 7003, protocol: UDP }
          # /healthz also answers while a node loads its data.
          livenessProbe:
            httpGet: { path: /healthz, port: http, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: http, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          # The data may take half of the memory limit. A CPU limit would pause the node, so there is none.
          resources:
            requests: { cpu: "2", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/epochkv/config, readOnly: true }
            - { name: credentials, mountPath: /etc/epochkv/credentials, readOnly: true }
            - { name: data, mountPath: /var/lib/epochkv }
            - { name: state, mountPath: /var/lib/epochkv-state }
            - { name: marker, mountPath: /var/lib/epochkv-marker }
      volumes:
        - { name: config, configMap: { name: epochkv } }
        - { name: credentials, secret: { secretName: epochkv, defaultMode: 288 } } # 0440
  # The state and the marker expose a data volume that was restored, so they must never be restored with it.
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 32Gi } } }
    - metadata: { name: state, labels: { velero.io/exclude-from-backup: "true" } }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 1Gi } } }
    - metadata: { name: marker, labels: { velero.io/exclude-from-backup: "true" } }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 1Gi } } }
