# K2-21: what a writer's heap does not bound

It was fixed with [K1-20](K1-20.md).
