package engine

import (
	"cmp"

	"github.com/ncruces/go-sqlite3"
)

// bindArguments binds every parameter: by name if it has a named argument, else by position.
func (p *preparedStatement) bindArguments(statement *Statement) error {
	if len(statement.Arguments) > len(p.parameterNames) {
		return newError(CodeInvalidArguments, "the statement has %d parameters, but %d positional arguments were given",
			len(p.parameterNames), len(statement.Arguments))
	}
	var named map[string]*Value
	if len(statement.NamedArguments) > 0 {
		named = make(map[string]*Value, len(statement.NamedArguments))
		for index, argument := range statement.NamedArguments {
			named[argument.Name] = &statement.NamedArguments[index].Value
		}
	}
	for index, name := range p.parameterNames {
		value := findNamedValue(named, name)
		if value == nil && index < len(statement.Arguments) {
			value = &statement.Arguments[index]
		}
		if value == nil && p.keyword == keywordExplain {
			continue // the plan does not need the argument
		}
		if value == nil {
			return newError(CodeInvalidArguments, "parameter %d (%s) has no argument", index+1, cmp.Or(name, "?"))
		}
		if err := bindValue(p.sqlite, index+1, value); err != nil {
			return err
		}
	}
	for _, name := range p.parameterNames {
		if name != "" {
			delete(named, name)
			delete(named, name[1:])
		}
	}
	for name := range named {
		return newError(CodeInvalidArguments, "the statement has no parameter named %.100q", name)
	}
	return nil
}

func findNamedValue(named map[string]*Value, parameterName string) *Value {
	if parameterName == "" {
		return nil
	}
	return cmp.Or(named[parameterName], named[parameterName[1:]])
}

func bindValue(statement *sqlite3.Stmt, parameter int, value *Value) error {
	switch value.Type {
	case Integer:
		return statement.BindInt64(parameter, value.Integer)
	case Float:
		return statement.BindFloat(parameter, value.Float)
	case Text:
		return statement.BindText(parameter, string(value.Bytes))
	case Blob:
		if len(value.Bytes) == 0 {
			return statement.BindZeroBlob(parameter, 0)
		}
		return statement.BindBlob(parameter, value.Bytes)
	default:
		return statement.BindNull(parameter)
	}
}
