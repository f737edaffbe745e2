package backup

import "context"

// StartGeneration commits a generation at the latest transaction. Its snapshot follows in the background.
func (t *Tenant) StartGeneration(ctx context.Context, reason string) error {
	return t.runExplicit(ctx, nil, func(ctx context.Context) error {
		_, err := t.snapshotter.CommitGeneration(ctx, reason, nil)
		return err
	})
}
