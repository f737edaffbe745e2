package fault

import (
	"context"
	"errors"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// storeFaults merges the rules of overlapping faults into the emulator's one rule list.
type storeFaults struct {
	client *emulator.Client
	// mutex is also held while the emulator is down.
	mutex sync.Mutex
	seed  int64
	rules []emulator.Rule
}

func (s *storeFaults) sendRules(ctx context.Context) error {
	s.seed++
	// An interrupted check must still remove its rules.
	return s.client.SetFaults(context.WithoutCancel(ctx), s.seed, s.rules...)
}

func (s *storeFaults) addRule(ctx context.Context, rule emulator.Rule) (healFunc, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rules = append(s.rules, rule)
	return func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		index := slices.Index(s.rules, rule)
		s.rules = slices.Delete(s.rules, index, index+1)
		return s.sendRules(ctx)
	}, s.sendRules(ctx)
}

func (s *storeFaults) killProcess(ctx context.Context, process *devcluster.Process) (healFunc, error) {
	s.mutex.Lock()
	killErr := process.Kill()
	return func() error {
		defer s.mutex.Unlock()
		return errors.Join(killErr, process.Restart(ctx), s.sendRules(ctx))
	}, nil
}

// damageObject returns false if the object was collected first.
func (s *storeFaults) damageObject(ctx context.Context, key, action string) (bool, error) {
	err := s.client.Damage(ctx, emulator.Damage{Key: key, Action: action})
	if failure.CodeOf(err) == failure.NotFound {
		return false, nil
	}
	return err == nil, err
}
