package engine

// ListInstanceNames returns the instances of service to which the transaction can add a call.
func (tx *Tx) ListInstanceNames(service string) ([]string, error) {
	if err := tx.checkWritable(); err != nil {
		return nil, err
	}
	return tx.engine.machine.ListInstanceNames(service)
}
