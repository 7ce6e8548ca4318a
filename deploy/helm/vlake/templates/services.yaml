{{- $labels := dict "app.kubernetes.io/name" "vlake" "app.kubernetes.io/instance" .Release.Name }}
{{- $queryLabels := merge (dict "app.kubernetes.io/component" "query") $labels }}
# For clients.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson $labels }}
spec:
  selector: {{ toJson $queryLabels }}
  ports:
    - {name: api, port: 7700, targetPort: api}
---
# Gives each node the name by which its peers reach it, also before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{ toJson $labels }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ toJson $labels }}
  ports:
    - {name: api, port: 7700, targetPort: api}
    - {name: peer, port: 8700, targetPort: peer}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-query
  labels: {{ toJson $labels }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ toJson $queryLabels }}
