# A secured cluster of three nodes. It needs Kubernetes 1.31, and 1.35 to take racks from zones.

# Gives each node its name, keelson-1.keelson and so on.
apiVersion: v1
kind: Service
metadata:
  name: keelson
  labels: {app.kubernetes.io/name: keelson}
spec:
  clusterIP: None
  # A node becomes ready only by reaching the others.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: keelson}
  ports:
    - {name: kafka, port: 9092}
    - {name: http, port: 8080}
    - {name: mqtt, port: 8883}
    - {name: peer, port: 7100}
---
# One address for HTTP and MQTT, and for Kafka clients to bootstrap from. It leads to ready nodes only.
apiVersion: v1
kind: Service
metadata:
  name: keelson-clients
  labels: {app.kubernetes.io/name: keelson}
spec:
  selector: {app.kubernetes.io/name: keelson}
  ports:
    - {name: kafka, port: 9092}
    - {name: http, port: 8080}
    - {name: mqtt, port: 8883}
---
# However many nodes there are, any two may hold the majority of some partition.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: keelson
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: keelson}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: keelson
  labels: {app.kubernetes.io/name: keelson}
spec:
  serviceName: keelson
  replicas: 3
  # A pod's number is its node's id, and ids begin at 1.
  ordinals: {start: 1}
  # `keelson init` needs every seed up, and no pod is ready before it.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: keelson}
  template:
    metadata:
      labels: {app.kubernetes.io/name: keelson}
    spec:
      # Time for the check below, and then for SIGTERM's hand-off, which takes 23 s at most.
      terminationGracePeriodSeconds: 360
      # They would be named KEELSON_*, as settings are.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: keelson}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: keelson}
      containers:
        - name: keelson
          image: keelson
          args: [server]
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            - name: DOMAIN
              value: keelson.$(NAMESPACE).svc.cluster.local
            - name: KEELSON_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            # Kubernetes 1.35 copies this label from the machine. Where it is missing, there are no racks.
            - name: KEELSON_RACK
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - name: KEELSON_ADVERTISE
              value: $(POD).$(DOMAIN)
            # These stay the same when there are more replicas.
            - name: KEELSON_SEEDS
              value: keelson-1.$(DOMAIN):7100,keelson-2.$(DOMAIN):7100,keelson-3.$(DOMAIN):7100
            - name: KEELSON_SECURITY
              value: /etc/keelson/security
            - name: KEELSON_MQTT_LISTEN
              value: 0.0.0.0:8883
          # For a bucket: KEELSON_ARCHIVE, and the AWS_* variables that reach it.
          envFrom:
            - secretRef: {name: keelson-archive, optional: true}
          ports:
            - {name: kafka, containerPort: 9092}
            - {name: http, containerPort: 8080}
            - {name: mqtt, containerPort: 8883}
            - {name: peer, containerPort: 7100}
          # The node sizes its heap and buffers to the memory limit. There is no CPU limit, because
          # the kernel enforces one by pausing the whole node.
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 4Gi}
          # The HTTP port opens once the log has been recovered.
          startupProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
          # A slow disk fails neither of these, since a restart would not help.
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            # Time for the replicas to catch up, even if the next pod's check cannot run. minReadySeconds
            # would not give it: evictions ignore that, and so do parallel rollouts before Kubernetes 1.34.
            initialDelaySeconds: 60
            periodSeconds: 2
            timeoutSeconds: 2
          # A hook can delay a stop, but not refuse it. Without the secret keelson-check, it fails at once.
          lifecycle:
            preStop:
              exec:
                command:
                  - bash
                  - -c
                  - >-
                    timeout 330 /opt/keelson/bin/keelson node check "$KEELSON_ID" --wait 300 --allow-few-replicas
                    --server "$KEELSON_ADVERTISE" --ca /etc/keelson/security/ca.pem
                    --user check --password-file /etc/keelson/check/password
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/keelson}
            # With no subPath, so that a renewed certificate reaches the running node.
            - {name: security, mountPath: /etc/keelson/security, readOnly: true}
            - {name: check, mountPath: /etc/keelson/check, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: security
          secret: {secretName: keelson-security, defaultMode: 288} # 0440
        - name: check
          secret: {secretName: keelson-check, defaultMode: 288, optional: true}
        # Native libraries are unpacked here.
        - name: tmp
          emptyDir: {medium: Memory, sizeLimit: 64Mi}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
