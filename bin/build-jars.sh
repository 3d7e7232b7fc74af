# Sourced by the launchers, after find-jdk.sh and with $root set to the repository.

# A build is immutable and named after its sources, so a rebuild never changes the jars of a
# running broker.
source_checksum=$(cd "$root" && find pom.xml ./*/pom.xml ./*/src/main scenarios/demo.json \
  packaging/broker-jvm.options -type f -exec cksum {} + | LC_ALL=C sort | cksum)
builds_directory=$root/.launcher

build_jars() {
  local module=$1
  require_maven
  mkdir -p "$builds_directory"
  cd "$builds_directory"
  exec 9>lock
  if command -v flock >/dev/null; then flock 9; fi
  [[ -d $build ]] && return
  echo "Building Rangelog..."
  rm -rf staging "$root"/*/target/launcher
  if ! (cd "$root" && mvn -B -q -T 1C -pl "$module" -am -DskipLint -Dmaven.test.skip \
    -Dlauncher.jars="$builds_directory/staging" package) >build.log 2>&1 </dev/null; then
    cat build.log
    echo "BUILD_FAILED: Maven failed; its output is above and in $builds_directory/build.log"
    exit 1
  fi
  cp "$root/$module/target/launcher/rangelog-$module"-*.jar staging/
  mv staging "$build"
  # A running benchmark may still start brokers from a recent build.
  ls -dt "$module"-* | tail -n +4 | xargs rm -rf
}

# Sets $build to the directory with the jars of module $1, after building them if needed.
require_build() {
  build=$builds_directory/$1-${source_checksum%% *}
  [[ -d $build ]] || (build_jars "$1" >&2)
}
