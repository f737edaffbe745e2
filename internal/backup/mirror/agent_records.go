package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/watermark"
)

// followAgentRecords runs copyAgentRecords as often as agents change them.
func (m *Mirror) followAgentRecords(ctx context.Context) {
	copiedETags := map[string]string{}
	for isFailing := false; ; {
		err := m.copyAgentRecords(ctx, copiedETags)
		if err != nil && !isFailing && ctx.Err() == nil {
			slog.Warn("the mirror cannot copy the agents' tokens and watermarks, and tries again", "error", err)
		}
		if isFailing = err != nil; !contextutil.Sleep(ctx, sourceapi.HeartbeatInterval) {
			return
		}
	}
}

// copyAgentRecords copies the list of agent tokens, and the watermark records whose ETag is not in copiedETags. Neither
// belongs to a tenant, so the first shard does that. A watermark counts only beside the state and periods that it names.
func (m *Mirror) copyAgentRecords(ctx context.Context, copiedETags map[string]string) error {
	if m.options.Shard.Index != 0 {
		return nil
	}
	var changed []objectstore.ObjectInfo
	prefix := layout.Watermarks.FormatKey()
	for object, err := range m.source.List(ctx, prefix, "") {
		if err != nil {
			return fmt.Errorf("list the source's watermarks: %w", err)
		} else if copiedETags[object.Key] != object.ETag {
			changed = append(changed, object)
		}
	}
	err := parallel.ForEach(ctx, changed, objectConcurrency, func(ctx context.Context, object objectstore.ObjectInfo) error {
		agent := strings.TrimPrefix(object.Key, prefix)
		record, err := watermark.Read(ctx, m.source, agent)
		if err != nil || len(record) == 0 {
			return err
		}
		return watermark.Merge(ctx, m.target, agent, record)
	})
	if err == nil {
		for _, object := range changed {
			copiedETags[object.Key] = object.ETag
		}
	}
	return errors.Join(err, m.copyAgentTokens(ctx))
}

// copyAgentTokens keeps the target's list if the source has lost its own.
func (m *Mirror) copyAgentTokens(ctx context.Context) error {
	key := layout.AgentTokens.FormatKey()
	original, err := register.Read(ctx, m.source, key)
	if errors.Is(err, objectstore.ErrNotFound) || failure.IsDamage(err) {
		return nil
	} else if err != nil {
		return fmt.Errorf("read the source's agent tokens: %w", err)
	}
	stored, err := register.IgnoreLoss(register.Heal(ctx, m.target, key))
	if err == nil && !bytes.Equal(stored.Data, original.Data) {
		// The source is read again after the target, so that a delayed process does not bring a revoked token back.
		if original, err = register.Read(ctx, m.source, key); err == nil {
			_, err = register.Overwrite(ctx, m.target, key, stored, original.Revision, original.Data)
		}
	}
	return err
}
