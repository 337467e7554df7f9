# The freight platform on Kubernetes. Each service has a fixed number of instances, which its pods divide among themselves, so
# "kubectl scale statefulset trucks --replicas 6" needs no other change. docs/tutorial.md has the steps.
apiVersion: v1
kind: ConfigMap
metadata: {name: freight-directory}
data:
  directory.yaml: |
    services:
      - {name: booking, instances: 12, keyed: true, dns: "booking.freight.svc:7000", admin_port: 7100}
      - {name: trucks, instances: 12, keyed: true, dns: "trucks.freight.svc:7000", admin_port: 7100}
      - {name: payments, instances: 12, keyed: true, dns: "payments.freight.svc:7000", admin_port: 7100}
      - {name: docks, instances: 12, keyed: true, dns: "docks.freight.svc:7000", admin_port: 7100}
---
apiVersion: v1
kind: Service
metadata: {name: booking-api}
spec:
  selector: {app: booking}
  ports: [{port: 80, targetPort: 7280}]
---
apiVersion: v1
kind: Service
metadata: {name: booking}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # Nodes have to find each other before they are ready.
  selector: {app: booking}
  ports: [{port: 7000}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: booking}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: booking}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: booking}
spec:
  serviceName: booking
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: booking}}
  template:
    metadata: {labels: {app: booking}}
    spec:
      terminationGracePeriodSeconds: 120
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: booking}}}
      containers:
        - name: freight
          image: freight:1
          args: [-process=$(POD), -data-dir=/data, -directory=/etc/freight/directory.yaml, -certs=/etc/certs, "-api=:7280"]
          env: [{name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          readinessProbe: {httpGet: {path: /readyz, port: 7100, scheme: HTTPS}}
          livenessProbe: {httpGet: {path: /healthz, port: 7100, scheme: HTTPS}}
          volumeMounts: [{name: data, mountPath: /data}, {name: directory, mountPath: /etc/freight}, {name: certs, mountPath: /etc/certs}]
      volumes:
        - {name: directory, configMap: {name: freight-directory}}
        - {name: certs, secret: {secretName: booking-certs}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
---
apiVersion: v1
kind: Service
metadata: {name: trucks}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: trucks}
  ports: [{port: 7000}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: trucks}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: trucks}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: trucks}
spec:
  serviceName: trucks
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: trucks}}
  template:
    metadata: {labels: {app: trucks}}
    spec:
      terminationGracePeriodSeconds: 120
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: trucks}}}
      containers:
        - name: freight
          image: freight:1
          args: [-process=$(POD), -data-dir=/data, -directory=/etc/freight/directory.yaml, -certs=/etc/certs]
          env: [{name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          readinessProbe: {httpGet: {path: /readyz, port: 7100, scheme: HTTPS}}
          livenessProbe: {httpGet: {path: /healthz, port: 7100, scheme: HTTPS}}
          volumeMounts: [{name: data, mountPath: /data}, {name: directory, mountPath: /etc/freight}, {name: certs, mountPath: /etc/certs}]
      volumes:
        - {name: directory, configMap: {name: freight-directory}}
        - {name: certs, secret: {secretName: trucks-certs}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
---
apiVersion: v1
kind: Service
metadata: {name: payments}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: payments}
  ports: [{port: 7000}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: payments}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: payments}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: payments}
spec:
  serviceName: payments
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: payments}}
  template:
    metadata: {labels: {app: payments}}
    spec:
      terminationGracePeriodSeconds: 120
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: payments}}}
      containers:
        - name: freight
          image: freight:1
          args: [-process=$(POD), -data-dir=/data, -directory=/etc/freight/directory.yaml, -certs=/etc/certs, "-provider=provider:7281"]
          env: [{name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          readinessProbe: {httpGet: {path: /readyz, port: 7100, scheme: HTTPS}}
          livenessProbe: {httpGet: {path: /healthz, port: 7100, scheme: HTTPS}}
          volumeMounts: [{name: data, mountPath: /data}, {name: directory, mountPath: /etc/freight}, {name: certs, mountPath: /etc/certs}]
      volumes:
        - {name: directory, configMap: {name: freight-directory}}
        - {name: certs, secret: {secretName: payments-certs}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
---
apiVersion: v1
kind: Service
metadata: {name: docks}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: docks}
  ports: [{port: 7000}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: docks}
spec: {maxUnavailable: 1, selector: {matchLabels: {app: docks}}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: docks}
spec:
  serviceName: docks
  replicas: 3
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: docks}}
  template:
    metadata: {labels: {app: docks}}
    spec:
      terminationGracePeriodSeconds: 120
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: docks}}}
      containers:
        - name: freight
          image: freight:1
          args: [-process=$(POD), -data-dir=/data, -directory=/etc/freight/directory.yaml, -certs=/etc/certs]
          env: [{name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          readinessProbe: {httpGet: {path: /readyz, port: 7100, scheme: HTTPS}}
          livenessProbe: {httpGet: {path: /healthz, port: 7100, scheme: HTTPS}}
          volumeMounts: [{name: data, mountPath: /data}, {name: directory, mountPath: /etc/freight}, {name: certs, mountPath: /etc/certs}]
      volumes:
        - {name: directory, configMap: {name: freight-directory}}
        - {name: certs, secret: {secretName: docks-certs}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
---
# The stand-in for the payment provider keeps its ledger only as long as its pod.
apiVersion: v1
kind: Service
metadata: {name: provider}
spec:
  selector: {app: provider}
  ports: [{port: 7281}]
---
apiVersion: v1
kind: Pod
metadata: {name: provider, labels: {app: provider}}
spec:
  containers: [{name: freight, image: "freight:1", args: [-process=provider, -data-dir=/tmp, "-provider=:7281"]}]
