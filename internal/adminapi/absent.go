package adminapi

import (
	"context"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

var errAbsent = base.Errorf(CodeUnreachable, `this node does not run the instance; "callkernel ui" asks the node that does, if there is one`)

// addAbsentInstances adds the instances of a node's service that it does not run, so that a search reports their records as unavailable.
func (d Deployment) addAbsentInstances() Deployment {
	if d.ListServiceInstances == nil {
		return d
	}
	for _, name := range d.ListServiceInstances() {
		if _, isServed := d.Instances.GetTarget(name); !isServed {
			d.Instances = append(slices.Clip(d.Instances), Target{Name: name, Service: d.Services[0].Name, Inspector: absentInspector{}})
		}
	}
	return d
}

type absentInspector struct{}

func (absentInspector) GetSummary(context.Context) (Summary, error) { return Summary{}, errAbsent }

func (absentInspector) GetStats(context.Context) (base.Stats, error) { return base.Stats{}, errAbsent }

func (absentInspector) ListRecords(context.Context, Filter) (Page, error) { return Page{}, errAbsent }

func (absentInspector) FindRecord(context.Context, Lookup) (Record, error) {
	return Record{}, errAbsent
}
