package membership

import "slices"

// Subtract returns the record without the nodes and instances that would change nothing in a merge with known. A node whose record
// includes known gets the same from the result as from the whole record.
func (r Record) Subtract(known Record) Record {
	nodes, instances := r.Nodes, r.Instances
	r.Nodes, r.Instances = nil, nil
	for _, node := range nodes {
		if other, isFound := known.FindNode(node.Name); !isFound || compareEntries(node, other) > 0 {
			r.Nodes = append(r.Nodes, node)
		}
	}
	r.Instances = slices.DeleteFunc(slices.Clone(instances), known.HasInstance)
	return r
}
