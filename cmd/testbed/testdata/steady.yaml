duration: 4s
drain_timeout: 8s
services:
  - {name: booking, instances: 2}
  - {name: trucks, instances: 2, keyed: true}
loads:
  - rate: 100
    mix: {watch: 0.5, cancel: 0.1}
