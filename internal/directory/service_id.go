package directory

import (
	"fmt"
	"strconv"
)

// ServiceID tells a service from others of its name, such as its staging copy or its replacement. 0 is no id.
type ServiceID uint64

// DevelopmentID is the id of every service in development mode. A drawn id is odd, so it never equals this one.
const DevelopmentID ServiceID = 0xde00

const serviceIDDigits = 16

// NewServiceID converts a random number to a drawn id.
func NewServiceID(random uint64) ServiceID { return ServiceID(random | 1) }

// ParseServiceID is the inverse of ServiceID.String.
func ParseServiceID(text string) (ServiceID, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || value == 0 || len(text) != serviceIDDigits {
		return 0, fmt.Errorf("service id %q is not a positive number of %d hexadecimal digits", text, serviceIDDigits)
	}
	return ServiceID(value), nil
}

func (id ServiceID) String() string { return fmt.Sprintf("%0*x", serviceIDDigits, uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id ServiceID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ServiceID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseServiceID(string(text))
	return err
}
