# Sourced by the other scripts. Exports JAVA_HOME for a JDK 25, or explains how to install one.

# Where bin/install-tools puts a JDK.
cached_jdk_prefix=${XDG_CACHE_HOME:-${HOME:-}/.cache}/rangelog/openjdk-25
# Where it puts Helm and Prometheus.
link_checker_prefix=${cached_jdk_prefix%/*}/lychee
deployment_tools_prefix=${cached_jdk_prefix%/*}/deployment-tools
deployment_tools_path=$deployment_tools_prefix/bin:$deployment_tools_prefix/usr/bin

is_jdk_25() {
  [[ -x $1/bin/javac ]] && grep -qs '^JAVA_VERSION="25[."]' "$1/release"
}

find_jdk() {
  local candidate directory path_directories path_candidates=()
  IFS=: read -ra path_directories <<<"$PATH"
  for directory in "${path_directories[@]}"; do
    if [[ -x $directory/javac ]]; then
      candidate=$(readlink -f "$directory/javac")
      path_candidates+=("${candidate%/bin/javac}")
    fi
  done
  for candidate in "${JAVA_HOME:-}" ${path_candidates[@]+"${path_candidates[@]}"} \
    /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    {"${HOME:-}",}/Library/Java/JavaVirtualMachines/*/Contents/Home \
    {/opt/homebrew,/usr/local}/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "$cached_jdk_prefix/lib/jvm"; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk && return
  cat >&2 <<'MESSAGE'
JDK_NOT_FOUND: Rangelog needs JDK 25, and found none in JAVA_HOME, PATH or the usual directories.
Install one, for example with one of these commands, or set JAVA_HOME:
  sudo apt install openjdk-25-jdk-headless
  brew install --cask temurin@25
Downloads for other systems: https://adoptium.net/temurin/releases/?version=25
MESSAGE
  exit 1
}

require_maven() {
  command -v mvn >/dev/null && return
  echo "MAVEN_NOT_FOUND: the build needs Apache Maven 3.8.7 or later as 'mvn' in PATH." \
    "Install it with 'sudo apt install maven' or 'brew install maven'." >&2
  exit 1
}
