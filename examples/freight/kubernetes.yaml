# The freight platform on Kubernetes. Each service has a fixed number of instances, which its pods divide among themselves, so
# scaling needs no change of the directory. docs/kubernetes.md explains the settings and these steps. They need three hosts, jq,
# and an image "freight:1" that has the callkernel command and whose entry point is this example.
#
#   callkernel certs init && callkernel certs service booking trucks payments docks && callkernel certs operator cluster
#   kubectl create namespace freight
#   create_secret() { kubectl -n freight create secret generic $1 --from-file=certs/ca.crt --from-file=tls.crt=certs/$2.crt --from-file=tls.key=certs/$2.key; }
#   for service in booking trucks payments docks; do create_secret $service-certs services/$service; done
#   create_secret operator-certs operators/cluster
#   kubectl -n freight apply -f examples/freight/kubernetes.yaml
#   kubectl -n freight wait --for=condition=Available deployment/callkernel-operator --timeout=5m
#
#   operator() { kubectl -n freight exec deployment/callkernel-operator -- callkernel "$@"; }
#   operator init --all --wait 5m --print --json | jq '{data: map({key: "directory.yaml.\(.service).lock", value: .lock}) | from_entries}' >locks.json
#   kubectl -n freight patch configmap freight-directory --patch-file locks.json
#   until operator status; do sleep 10; done
#
# To restart a service, and then to scale it:
#
#   kubectl -n freight rollout restart statefulset/trucks
#   examples/kubernetes/rollout.sh -n freight trucks
#   examples/kubernetes/rollout.sh -n freight -r 6 trucks
apiVersion: v1
kind: ConfigMap
metadata: {name: freight-directory}
data: # "callkernel init" prints the four further keys, directory.yaml.SERVICE.lock.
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
metadata: {name: payments-webhooks}
spec:
  selector: {app: payments}
  ports: [{port: 7282}]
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
  updateStrategy: {type: OnDelete} # examples/kubernetes/rollout.sh replaces the pods.
  selector: {matchLabels: {app: booking}}
  template:
    metadata: {labels: {app: booking}}
    spec:
      terminationGracePeriodSeconds: 330
      topologySpreadConstraints:
        - {maxSkew: 1, minDomains: 3, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: booking}}}
      containers:
        - name: freight
          image: freight:1
          args: [-process=$(POD_NAME), -host=$(HOST_NAME), -data-dir=/data, -directory=/etc/freight/directory.yaml, -certs=/etc/certs, "-api=:7280"]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: GOMAXPROCS, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
          resources: {requests: {cpu: 100m}}
          startupProbe: {httpGet: {path: /healthz, port: 7100, scheme: HTTPS}, periodSeconds: 2, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /healthz, port: 7100, scheme: HTTPS}}
          readinessProbe: {httpGet: {path: /readyz, port: 7100, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 3}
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
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {app: trucks}}
  template:
    metadata: {labels: {app: trucks}}
    spec:
      terminationGracePeriodSeconds: 330
      topologySpreadConstraints:
        - {maxSkew: 1, minDomains: 3, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: trucks}}}
      containers:
        - name: freight
          image: freight:1
          args: [-process=$(POD_NAME), -host=$(HOST_NAME), -data-dir=/data, -directory=/etc/freight/directory.yaml, -certs=/etc/certs]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: GOMAXPROCS, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
          resources: {requests: {cpu: 100m}}
          startupProbe: {httpGet: {path: /healthz, port: 7100, scheme: HTTPS}, periodSeconds: 2, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /healthz, port: 7100, scheme: HTTPS}}
          readinessProbe: {httpGet: {path: /readyz, port: 7100, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 3}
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
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {app: payments}}
  template:
    metadata: {labels: {app: payments}}
    spec:
      terminationGracePeriodSeconds: 330
      topologySpreadConstraints:
        - {maxSkew: 1, minDomains: 3, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: payments}}}
      containers:
        - name: freight
          image: freight:1
          args: [-process=$(POD_NAME), -host=$(HOST_NAME), -data-dir=/data, -directory=/etc/freight/directory.yaml, -certs=/etc/certs, "-provider=provider:7281", "-webhooks=:7282"]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: GOMAXPROCS, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
          resources: {requests: {cpu: 100m}}
          startupProbe: {httpGet: {path: /healthz, port: 7100, scheme: HTTPS}, periodSeconds: 2, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /healthz, port: 7100, scheme: HTTPS}}
          readinessProbe: {httpGet: {path: /readyz, port: 7100, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 3}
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
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {app: docks}}
  template:
    metadata: {labels: {app: docks}}
    spec:
      terminationGracePeriodSeconds: 330
      topologySpreadConstraints:
        - {maxSkew: 1, minDomains: 3, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: DoNotSchedule, labelSelector: {matchLabels: {app: docks}}}
      containers:
        - name: freight
          image: freight:1
          args: [-process=$(POD_NAME), -host=$(HOST_NAME), -data-dir=/data, -directory=/etc/freight/directory.yaml, -certs=/etc/certs]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HOST_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: GOMAXPROCS, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
          resources: {requests: {cpu: 100m}}
          startupProbe: {httpGet: {path: /healthz, port: 7100, scheme: HTTPS}, periodSeconds: 2, failureThreshold: 300}
          livenessProbe: {httpGet: {path: /healthz, port: 7100, scheme: HTTPS}}
          readinessProbe: {httpGet: {path: /readyz, port: 7100, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 3}
          volumeMounts: [{name: data, mountPath: /data}, {name: directory, mountPath: /etc/freight}, {name: certs, mountPath: /etc/certs}]
      volumes:
        - {name: directory, configMap: {name: freight-directory}}
        - {name: certs, secret: {secretName: docks-certs}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
---
# The callkernel command runs here, where it can resolve and reach the pods.
apiVersion: apps/v1
kind: Deployment
metadata: {name: callkernel-operator}
spec:
  selector: {matchLabels: {app: callkernel-operator}}
  template:
    metadata: {labels: {app: callkernel-operator}}
    spec:
      containers:
        - name: callkernel
          image: freight:1
          command: [callkernel, ui, --port, "8080"]
          env:
            - {name: CALLKERNEL_DIRECTORY, value: /etc/freight/directory.yaml}
            - {name: CALLKERNEL_CA, value: /etc/certs/ca.crt}
            - {name: CALLKERNEL_CERT, value: /etc/certs/tls.crt}
          volumeMounts: [{name: directory, mountPath: /etc/freight}, {name: certs, mountPath: /etc/certs}]
      volumes:
        - {name: directory, configMap: {name: freight-directory}}
        - {name: certs, secret: {secretName: operator-certs}}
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
  containers: [{name: freight, image: "freight:1", args: [-process=provider, -data-dir=/tmp, "-provider=:7281", "-webhooks=payments-webhooks:7282"]}]
