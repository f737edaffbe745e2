#!/bin/sh
# Starts a cluster, drops a table, and forks the tenant to the second before the drop.
# Usage: demo.sh PATH_OF_BILBERRY
set -eu

binary=$(realpath "$1")
work_directory=$(mktemp -d)
cd "$work_directory"
unset BILBERRY_URL BILBERRY_TOKEN BILBERRY_STORE_URL BILBERRY_DEV_DIR

run_bilberry() {
  printf '\n$ bilberry'
  for argument in "$@"; do
    case $argument in
      *" "*) printf ' "%s"' "$argument" ;;
      *) printf ' %s' "$argument" ;;
    esac
  done
  printf '\n'
  "$binary" "$@"
}

echo "# Starting three nodes and an S3 emulator."
"$binary" dev --port 0 >dev.log 2>&1 &
cluster_pid=$!
trap 'kill "$cluster_pid" 2>/dev/null && wait "$cluster_pid"; rm -rf "$work_directory"' EXIT
trap 'exit 130' INT TERM
until [ -f .bilberry/cluster.json ]; do
  kill -0 "$cluster_pid" 2>/dev/null || { cat dev.log >&2; exit 1; }
  sleep 1
done

run_bilberry tenant create shop
run_bilberry sql shop "CREATE TABLE orders (id INTEGER PRIMARY KEY, customer TEXT, cents INTEGER)"
run_bilberry sql shop "INSERT INTO orders (customer, cents) VALUES ('Ada', 1250), ('Grace', 990), ('Edsger', 4200)"
run_bilberry tenant export shop --output original.db

sleep 1
second_before=$(date -u +%Y-%m-%dT%H:%M:%SZ)
printf '\n# The mistake.\n'
run_bilberry sql shop "DROP TABLE orders"

printf '\n# The recovery: a fork, and a restore that reads only the object store.\n'
run_bilberry tenant fork shop shop-before --timestamp "$second_before"
run_bilberry sql shop-before "SELECT * FROM orders"
run_bilberry tenant export shop-before --output fork.db
run_bilberry restore shop --timestamp "$second_before" --output restored.db

echo
cksum original.db fork.db restored.db
cmp original.db fork.db
cmp original.db restored.db
echo "The fork and the restore are byte-identical to the database before the mistake."
