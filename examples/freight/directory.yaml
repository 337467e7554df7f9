services:
  - {name: booking, instances: 6, keyed: true}
  - {name: trucks, instances: 6, keyed: true}
  - {name: payments, instances: 6, keyed: true}
  - {name: docks, instances: 6, keyed: true}
instances:
  - {name: booking-1, service: booking, address: "127.0.0.1:7201", admin_address: "127.0.0.1:7301"}
  - {name: booking-2, service: booking, address: "127.0.0.1:7202", admin_address: "127.0.0.1:7302"}
  - {name: booking-3, service: booking, address: "127.0.0.1:7203", admin_address: "127.0.0.1:7303"}
  - {name: trucks-1, service: trucks, address: "127.0.0.1:7204", admin_address: "127.0.0.1:7304"}
  - {name: trucks-2, service: trucks, address: "127.0.0.1:7205", admin_address: "127.0.0.1:7305"}
  - {name: trucks-3, service: trucks, address: "127.0.0.1:7206", admin_address: "127.0.0.1:7306"}
  - {name: payments-1, service: payments, address: "127.0.0.1:7207", admin_address: "127.0.0.1:7307"}
  - {name: payments-2, service: payments, address: "127.0.0.1:7208", admin_address: "127.0.0.1:7308"}
  - {name: payments-3, service: payments, address: "127.0.0.1:7209", admin_address: "127.0.0.1:7309"}
  - {name: docks-1, service: docks, address: "127.0.0.1:7210", admin_address: "127.0.0.1:7310"}
  - {name: docks-2, service: docks, address: "127.0.0.1:7211", admin_address: "127.0.0.1:7311"}
  - {name: docks-3, service: docks, address: "127.0.0.1:7212", admin_address: "127.0.0.1:7312"}
