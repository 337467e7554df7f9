package directory

import "github.com/gulmarfreight/callkernel/internal/base"

// RequireServiceNames is ListServiceNames with an error for an unknown service.
func (s *Snapshot) RequireServiceNames(service string) ([]string, error) {
	names := s.ListServiceNames(service)
	if len(names) == 0 {
		return nil, base.Errorf(base.CodeUnknownService, "the directory has no instance of service %s", service)
	}
	return names, nil
}

// CheckInstance returns an error unless service has the instance name.
func (s *Snapshot) CheckInstance(service, name string) error {
	names, err := s.RequireServiceNames(service)
	if instance, _ := s.GetInstance(name); err == nil && instance.Service != service {
		return base.Errorf(base.CodeInvalidArgument, "service %s has no instance %q; it has %d, such as %q", service, name, len(names), names[0])
	}
	return err
}
