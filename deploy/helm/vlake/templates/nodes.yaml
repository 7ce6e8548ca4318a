{{- /* A node's address selects its shards and names its cache lease, so all nodes are in StatefulSets. */}}
{{- $groups := list (dict "name" "index" "roles" "index" "replicas" .Values.index.replicas "values" .Values.index) }}
{{- if not .Values.query.zones }}{{ fail "query.zones must list at least one zone" }}{{ end }}
{{- range .Values.query.zones }}
{{- $groups = append $groups (dict "name" "query" "zone" (toString .) "roles" "query,ingest" "replicas" $.Values.query.replicasPerZone "values" $.Values.query) }}
{{- end }}
{{- $scheme := ternary "HTTP" "HTTPS" (empty .Values.tlsSecret) }}
{{- $podLabels := dict }}
{{- range $label, $value := .Values.podLabels }}
{{- $_ := set $podLabels $label (kindIs "string" $value | ternary $value (toJson $value)) }}
{{- end }}
{{- range $group := $groups }}
{{- $name := list $.Release.Name .name .zone | compact | join "-" | lower }}
{{- $labels := dict "app.kubernetes.io/name" "vlake" "app.kubernetes.io/instance" $.Release.Name "app.kubernetes.io/component" .name "vlake/group" $name }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ .replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ toJson $labels }}
  template:
    metadata:
      labels: {{ merge (dict) $labels $podLabels | toJson }}
    spec:
      # The variables of a Service named vlake would begin with VLAKE_, as those of the flags do.
      enableServiceLinks: false
      # A node drains for up to 20 s, and then finishes its requests.
      terminationGracePeriodSeconds: 45
      securityContext: {runAsNonRoot: true, runAsUser: 10001, runAsGroup: 10001, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      {{- with $.Values.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ merge (ternary (dict) (dict "topology.kubernetes.io/zone" .zone) (empty .zone)) .values.nodeSelector | toJson }}
      tolerations: {{ toJson .values.tolerations }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ toJson $labels }}
      containers:
        - name: vlake
          image: {{ required "image is required" $.Values.image | quote }}
          args:
            - serve
            - {{ print "--store=" (required "store is required" $.Values.store) | quote }}
            - --roles={{ .roles }}
            - "--listen={{ $.Values.listenHost }}:7700"
            - --advertise=$(POD_NAME).{{ $.Release.Name }}-nodes.{{ $.Release.Namespace }}.svc:7700
            - --token-file=/etc/vlake/tokens/tokens.json
            {{- if $.Values.tlsSecret }}
            - --tls-certificate=/etc/vlake/tls/tls.crt
            - --tls-key=/etc/vlake/tls/tls.key
            {{- end }}
            {{- if .zone }}
            - --zone={{ .zone }}
            - --cache-dir=/var/cache/vlake/index
            # The rest of the volume is for its file system.
            - --cache-size={{ mul .values.cache.sizeGiB 900 }}MiB
            - --min-drain-seconds=5
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            {{- range $variable, $value := $.Values.env }}
            - {name: {{ $variable }}, value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}}
            {{- end }}
          {{- with $.Values.storeSecret }}
          envFrom:
            - secretRef: {name: {{ . }}}
          {{- end }}
          ports:
            - {name: api, containerPort: 7700}
            - {name: peer, containerPort: 8700}
          startupProbe:
            httpGet: {path: /healthz, port: api, scheme: {{ $scheme }}}
            periodSeconds: 2
            failureThreshold: 90
          livenessProbe:
            httpGet: {path: /healthz, port: api, scheme: {{ $scheme }}}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson .values.resources }}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: temporary, mountPath: /tmp}
            - {name: tokens, mountPath: /etc/vlake/tokens, readOnly: true}
            {{- if $.Values.tlsSecret }}
            - {name: tls, mountPath: /etc/vlake/tls, readOnly: true}
            {{- end }}
            {{- if .zone }}
            - {name: cache, mountPath: /var/cache/vlake}
            {{- end }}
      volumes:
        - {name: temporary, emptyDir: {}}
        - {name: tokens, secret: {secretName: {{ required "tokenSecret is required" $.Values.tokenSecret }}}}
        {{- with $.Values.tlsSecret }}
        - {name: tls, secret: {secretName: {{ . }}}}
        {{- end }}
  {{- if .zone }}
  volumeClaimTemplates:
    - metadata: {name: cache}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .values.cache.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .values.cache.sizeGiB }}Gi}
  {{- end }}
{{- end }}
