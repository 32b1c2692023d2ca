# One shard of three replicas. ./install fills in its number and the image. No Kubernetes cluster has run this yet.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: skein-@SHARD@
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: skein, shard: "@SHARD@" }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: skein-@SHARD@
spec:
  # cluster.toml fixes this number. Never scale it.
  replicas: 3
  serviceName: skein
  # No node of a new shard is ready before all three run.
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget, and would delete a pod while another is down. So ./install evicts them.
  updateStrategy: { type: OnDelete, rollingUpdate: null }
  selector:
    matchLabels: { app: skein, shard: "@SHARD@" }
  template:
    metadata:
      labels: { app: skein, shard: "@SHARD@" }
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: { app: skein, shard: "@SHARD@" }
            # Machines without a zone are not kept apart by that.
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: skein, shard: "@SHARD@" }
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 6379
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: skein
          image: "@IMAGE@"
          command:
            - sh
            - -ec
            # The config names the formatted volumes, so at first a pod runs without one.
            - |
              until [ -e /etc/skein/cluster.toml ]; do sleep 1; done
              node=$(grep "^$POD[.]" /etc/skein/nodes.txt | cut -d ' ' -f 2)
              exec skein node --config /etc/skein/cluster.toml --keys /etc/skein --id "$node" \
                --data /var/lib/skein/node --seals /run/skein/seals --supervised
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          # There is no liveness probe, because a needless restart can make the shard wait.
          readinessProbe:
            httpGet: { scheme: HTTPS, port: 6381, path: /health }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: { cpu: "2", memory: 5Gi }
            limits: { memory: 5Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/skein }
            - { name: config, mountPath: /etc/skein, readOnly: true }
            - { name: seals, mountPath: /run/skein }
      volumes:
        - name: config
          secret: { secretName: skein-@SHARD@, optional: true, defaultMode: 0440 }
        # It outlives a restart of the container, but not the pod.
        - name: seals
          emptyDir: { medium: Memory, sizeLimit: 16Mi }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: { storage: 100Gi }
