{{- $isSecure := not .Values.security.insecure }}
{{- $scheme := ternary "HTTPS" "HTTP" $isSecure }}
{{- $podCertificates := .Values.security.podCertificatesSecret }}
{{- $certificateDirectory := ternary "/etc/rangelog/tls" "/etc/rangelog/pod" (not $podCertificates) }}
{{- $domain := include "rangelog.brokerDomain" . }}
{{- $seeds := list }}
{{- range $index := until 3 }}
{{- $seeds = append $seeds (printf "%s-%d.%s:7400" $.Release.Name $index $domain) }}
{{- end }}
{{- if and (not $isSecure) (or .Values.security.tlsSecret .Values.security.tokensSecret $podCertificates) }}
{{- fail "security.insecure cannot be combined with a secret in security" }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "rangelog.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-brokers
  replicas: {{ .Values.brokers }}
  # No broker becomes ready alone.
  podManagementPolicy: Parallel
  # A rolling update of parallel pods ignores unready ones and the disruption budget, so it can stop
  # a second broker. packaging/helm/replace-pods evicts the pods instead.
  updateStrategy:
    type: OnDelete
    # Removes the default that earlier releases of the chart got, which OnDelete does not allow.
    rollingUpdate: null
  selector:
    matchLabels: {{- include "rangelog.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "rangelog.labels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      # After the preStop delay, SIGTERM makes the broker move its work away, for up to 30 s.
      terminationGracePeriodSeconds: 60
      # Service links would set variables that start with RANGELOG_.
      enableServiceLinks: false
      automountServiceAccountToken: false
      serviceAccountName: {{ quote .Values.serviceAccountName }}
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "rangelog.labels" . | nindent 14 }}
        {{- if .Values.shareNodes }}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "rangelog.labels" . | nindent 14 }}
        {{- else }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "rangelog.labels" . | nindent 18 }}
        {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: broker
          image: {{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
          args:
            - broker
            - run
            - --id=$(BROKER_ID)
            - --rack=$(ZONE)
            {{- if .Values.shareNodes }}
            - --machine-id=$(NODE_NAME)
            {{- end }}
            - --listen=0.0.0.0:7400
            - --http-listen=0.0.0.0:8400
            - --advertise={{ .Release.Name }}-$(BROKER_ID).{{ $domain }}:7400
            - --seeds={{ join "," $seeds }}
            - --http-allow-hosts={{ include "rangelog.serviceHost" . }}
            - --data-dir=/var/lib/rangelog/data
            {{- with .Values.clusterId }}
            - --cluster-id={{ . }}
            {{- end }}
            {{- if $isSecure }}
            - --tls-cert={{ $certificateDirectory }}/tls.crt
            - --tls-key={{ $certificateDirectory }}/tls.key
            - --tls-ca=/etc/rangelog/tls/ca.crt
            - --tokens-file=/etc/rangelog/tokens/tokens
            {{- else }}
            - --insecure
            {{- end }}
            {{- range $name, $value := .Values.properties }}
            {{- $text := ternary $value (toJson $value) (kindIs "string" $value) }}
            - {{ printf (ternary "--set=%s=%s" "--%s=%s" (contains "." $name)) $name $text | quote }}
            {{- end }}
          env:
            - name: BROKER_ID
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
            - name: ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
            {{- if .Values.shareNodes }}
            - name: NODE_NAME
              valueFrom:
                fieldRef:
                  fieldPath: spec.nodeName
            {{- end }}
            # For commands that an operator runs in this container.
            - name: RANGELOG_BOOTSTRAP
              value: {{ .Release.Name }}-$(BROKER_ID).{{ $domain }}:7400
            {{- if $isSecure }}
            - {name: RANGELOG_TLS_CA, value: /etc/rangelog/tls/ca.crt}
            {{- end }}
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - {name: broker, containerPort: 7400}
            - {name: http, containerPort: 8400}
          # After a crash, the recovery of a large data directory can take minutes.
          startupProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 7
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 10
            timeoutSeconds: 7
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 7
          lifecycle:
            # Lets the service stop sending new clients first.
            preStop:
              sleep: {seconds: 5}
          resources: {{ toJson .Values.resources }}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/rangelog}
            - {name: state, mountPath: /var/lib/rangelog-machine}
            - {name: shared-memory, mountPath: /dev/shm}
            - {name: temporary, mountPath: /tmp}
            {{- if $isSecure }}
            - {name: tls, mountPath: /etc/rangelog/tls, readOnly: true}
            - {name: tokens, mountPath: /etc/rangelog/tokens, readOnly: true}
            {{- end }}
            {{- if $podCertificates }}
            # The container sees only its own key.
            {{- range list "crt" "key" }}
            - {name: pod-certificates, mountPath: {{ $certificateDirectory }}/tls.{{ . }}, subPathExpr: "$(BROKER_ID).{{ . }}", readOnly: true}
            {{- end }}
            {{- end }}
      volumes:
        # It outlives a container's crash, which proves that the disk has lost no write.
        - {name: shared-memory, emptyDir: {medium: Memory, sizeLimit: 16Mi}}
        - {name: temporary, emptyDir: {}}
        {{- if $isSecure }}
        - name: tls
          secret:
            secretName: {{ required "set security.tlsSecret, or security.insecure for a trial" .Values.security.tlsSecret | quote }}
        - name: tokens
          secret:
            secretName: {{ required "set security.tokensSecret, or security.insecure for a trial" .Values.security.tokensSecret | quote }}
        {{- end }}
        {{- with $podCertificates }}
        - name: pod-certificates
          secret:
            secretName: {{ quote . }}
        {{- end }}
  volumeClaimTemplates:
    {{- range $name, $volume := pick .Values "data" "state" }}
    - metadata:
        name: {{ $name }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $volume.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ quote $volume.size }}
    {{- end }}
