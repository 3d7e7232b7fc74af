{{- define "rangelog.labels" -}}
app.kubernetes.io/name: rangelog
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The name of the headless service, which is also the parent domain of each broker's name. */}}
{{- define "rangelog.brokerDomain" -}}
{{ .Release.Name }}-brokers.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "rangelog.serviceHost" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "rangelog.serviceSpec" -}}
selector: {{- include "rangelog.labels" . | nindent 2 }}
ports:
  - {name: broker, port: 7400}
  - {name: http, port: 8400}
{{- end }}
