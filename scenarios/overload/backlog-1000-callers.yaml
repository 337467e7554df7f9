# The 500,000 calls of `backlog` at 1,000 callers in 20 services, with about 35 on each connection.
# Without the last load, it gives the rate of the drain without fresh calls.
duration: 100s
services:
  - {name: shop1, instances: 50}
  - {name: shop2, instances: 50}
  - {name: shop3, instances: 50}
  - {name: shop4, instances: 50}
  - {name: shop5, instances: 50}
  - {name: shop6, instances: 50}
  - {name: shop7, instances: 50}
  - {name: shop8, instances: 50}
  - {name: shop9, instances: 50}
  - {name: shop10, instances: 50}
  - {name: shop11, instances: 50}
  - {name: shop12, instances: 50}
  - {name: shop13, instances: 50}
  - {name: shop14, instances: 50}
  - {name: shop15, instances: 50}
  - {name: shop16, instances: 50}
  - {name: shop17, instances: 50}
  - {name: shop18, instances: 50}
  - {name: shop19, instances: 50}
  - {name: shop20, instances: 50}
  - {name: payments, instances: 15, keyed: true}
  - {name: trucks, instances: 3, keyed: true}
loads:
  - from: &callers [shop1, shop2, shop3, shop4, shop5, shop6, shop7, shop8, shop9, shop10,
      shop11, shop12, shop13, shop14, shop15, shop16, shop17, shop18, shop19, shop20]
    to: [payments]
    caller_skew: 1
    unobserved: true
    schedule: [{duration: 2s, rate: 0}, {duration: 40s, rate: 260}]
    mix: {key_skew: 0.9, keys: 1000000, request_bytes: {constant: 256}, bulk: 1, bulk_size: 50}
  - from: *callers
    to: [payments, trucks]
    caller_skew: 0.5
    rate: 1000
    mix: {key_skew: 0.9, keys: 1000000, request_bytes: {constant: 256}, cancel: 0.05}
faults:
  - {kind: outage, targets: [payments], at: 1s, until: 45s}
