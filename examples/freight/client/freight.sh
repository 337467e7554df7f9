#!/bin/sh
# A client of the booking service that needs only curl. It uses the endpoints of package callkernelhttp.
set -eu

usage='usage: freight.sh book|decide|cancel|get JSON
  book   {"id":"s1","truck":"T9","pallets":2,"card":"visa","dock":"north","customs":true}
  decide {"booking":"s1","officer":"kim","approved":true}
  cancel "s1"
  get    "s1"
FREIGHT_API lists the addresses of the nodes (default: 127.0.0.1:7280).'
[ $# -eq 2 ] || { echo "$usage" >&2; exit 2; }

case $1 in
  book) path=calls/booking.create?wait=10s ;;
  decide | cancel) path=calls/booking.$1?wait=10s ;;
  get) path=queries/booking.get ;;
  *) echo "$usage" >&2; exit 2 ;;
esac

# Every attempt has the same key, so the request makes one call, whichever nodes fail.
key=$(od -An -N16 -tx1 /dev/urandom | tr -d ' \n')
attempts=0
while [ $attempts -lt 300 ]; do
  for address in ${FREIGHT_API:-127.0.0.1:7280}; do
    attempts=$((attempts + 1))
    answer=$(curl --silent --noproxy '*' --max-time 20 --write-out '%{http_code}' --header "Idempotency-Key: $key" \
      --data-raw "$2" "http://$address/$path") || continue
    body=${answer%???}
    case ${answer#"$body"} in
      200) printf %s "$body"; exit 0 ;;
      202 | 429 | 503) ;; # The call is still open, or no node runs its instance at the moment.
      *) printf %s "$body" >&2; exit 1 ;;
    esac
  done
  sleep 0.2
done
echo "freight.sh: no answer from ${FREIGHT_API:-127.0.0.1:7280}" >&2
exit 1
