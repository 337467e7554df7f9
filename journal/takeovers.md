# Takeovers whose work does not grow with the fleet

The rules are in [nodes](../docs/nodes.md#connections) and [protocol](../docs/protocol.md).
