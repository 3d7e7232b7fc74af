# Sourced by the scripts that use npm packages.

# Installs the locked packages of the working directory, unless they are up to date.
install_npm_packages() {
  if [[ ! node_modules/.package-lock.json -nt package-lock.json ]]; then
    npm ci --silent --ignore-scripts --no-audit --no-fund
  fi
}
